package system

import (
	"context"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/test/harness"
)

// trashStep is only for a script. Each user has another order of comparisons, so each kind of request is
// the first to read some version once days have passed.
var trashStep = step{name: "put expiring objects in versioned buckets", weight: 1, execute: func(r *run) {
	const userCount = 12
	for range userCount {
		createUser(r)
		u := r.users[len(r.users)-1]
		u.versioning = versioningEnabled
		r.changeSettings(u, func(ctx context.Context, gateway harness.S3Client) error {
			configuration := &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled}
			return getError(gateway.PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{Bucket: &u.id, VersioningConfiguration: configuration}))
		})
		u.rule = rule{id: r.generateName("rule"), days: 1}
		r.putLifecycleRules(u, []jsonObject{{"ID": u.rule.id, "Status": "Enabled", "Filter": jsonObject{"Prefix": ""}, "Expiration": jsonObject{"Days": 1}}})
		r.putObject(u)
		r.putObject(u)
	}
}}

// lostChangesStep is only for a script. It leaves a backup with a rule that has been deleted, and with the versions of a released hold.
var lostChangesStep = step{name: "delete a rule and renew a hold after a backup", weight: 1, execute: func(r *run) {
	createUser(r)
	u := r.users[len(r.users)-1]
	u.rule = rule{id: r.generateName("rule"), days: 1}
	r.putLifecycleRules(u, []jsonObject{{"ID": u.rule.id, "Status": "Enabled", "Filter": jsonObject{"Prefix": ""}, "Expiration": jsonObject{"Days": 1}}})
	for r.holdUser(u); len(u.heldVersions) == 0; r.deleteObject(u) {
		r.putObject(u)
	}
	r.putObject(u)
	r.createBackup("backup create", r.isBlobUnlocated)
	u.rule = rule{}
	r.putLifecycleRules(u, nil)
	releaseHold(r)
	r.holdUser(u)
}}
