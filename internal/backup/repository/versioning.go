package repository

// HasVersions reports whether files is a bucket in which a read has shown versioning.
func HasVersions(files Repository) bool {
	b, isBucket := files.(*bucket)
	return isBucket && b.hasVersions.Load()
}
