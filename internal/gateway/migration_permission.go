package gateway

// An open migration may replace objects only because every write of another client would have ended it. That holds within one
// incarnation of the user's partition. A merge of returned replicas can bring an open migration back beside writes that never saw it,
// and the command of release 0.4.0 or earlier left writes that cannot be told from the app's.
var (
	errEarlierIncarnation = errMigrationRefused.WithMessage("Another client has written to this user if the app already uses it, and the cluster cannot tell, " +
		"because the user's partition was restored or recovered during the migration. If the app does not use the user yet, continue with --assume-unused.")
	errEarlierRelease = errMigrationRefused.WithMessage("Another client has written to this user if the app already uses it, and the cluster cannot tell, " +
		"because an earlier release began the migration. If the app does not use the user yet, continue with --assume-unused.")
)

// isOfEarlierIncarnation reports whether c has an open migration that was last permitted in another incarnation than order.
func (c *bucketConfig) isOfEarlierIncarnation(order uint64) bool {
	return c.Migration != migrationNotStarted && c.Migration != migrationEnded && c.MigrationIncarnation != order
}

// getIncarnationOrder returns that of the user's partition.
func (r *userRequest) getIncarnationOrder() uint64 {
	return r.storage.GetIncarnationOrder(r.keyHandle.StorageID())
}
