# shellcheck shell=bash disable=SC2034
# The customer's size. run-step.sh and prepare.sh read these variables.
blob_nodes_per_host=8
user_count=40000000
duration_seconds=620
fault_free_seconds=125
load_flags=(--max-user-rate 1040 --rate 416667 --photo-rate 50 --photo-read-rate 200 --erasure-rate 3600 --wave-delay 20s --wave-duration 556s)
