# DISK-20: repair exceeded its limit in the strict long fault run (open)

Found by `TestLostDisks` with seed 3395887163. It has not been run again, since it needs a quiet machine and about 20 GB.
