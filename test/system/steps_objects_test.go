package system

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/test/harness"
)

// maxElapsedDays keeps the clock within the 30 days of the nodes' certificates, which they renew in real time.
const maxElapsedDays = 20

var (
	objectKeys = []string{"album/1", "album/2", "diary", "trash/1", "trash/2"}
	expiryTag  = types.Tag{Key: new("expires"), Value: new("yes")}
	pastDate   = time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)

	canWrite        = []condition{hasRecords, hasUser((*user).isServed)}
	canChangeObject = []condition{hasRecords, hasUser(hasReadableObject)}
)

var objectSteps = []step{
	{name: "create a user", weight: 20, isInEverySeed: true, commands: []string{"user create"}, execute: createUser,
		conditions: []condition{func(r *run) bool { return len(r.listUsers((*user).isServed)) < 3 }}},
	{name: "put objects", weight: 16, isInEverySeed: true, conditions: canWrite, execute: putObjects},
	{name: "delete an object", weight: 6, isInEverySeed: true, conditions: canWrite, execute: func(r *run) { r.deleteObject(r.chooseUser((*user).isServed)) }},
	{name: "delete a version", weight: 5, conditions: canChangeObject, execute: func(r *run) {
		u := r.chooseUser(hasReadableObject)
		r.deleteVersion(u, *chooseOne(r, u.listVersions()...))
	}},
	{name: "leave a multipart upload open, or abort it", weight: 4, isInEverySeed: true, conditions: canWrite, execute: func(r *run) {
		if abort := r.beginUpload(r.chooseUser((*user).isServed)); r.random.IntN(2) == 0 {
			abort()
		}
	}},
	{name: "copy an object", weight: 3, conditions: canChangeObject, execute: copyObject},
	{name: "tag an object", weight: 4, conditions: canChangeObject, execute: tagObject},
	{name: "set versioning", weight: 8, conditions: canWrite, execute: setVersioning},
	{name: "set a lifecycle rule", weight: 8, conditions: canWrite, execute: setLifecycleRule},
	{name: "set CORS", weight: 2, conditions: canWrite, execute: setCORS},
	{name: "set the defaults", weight: 2, commands: []string{"bucket-defaults set", "bucket-defaults show"}, conditions: canWrite, execute: setDefaults},
	{name: "pass days", weight: 6, isInEverySeed: true, execute: passDays, conditions: []condition{
		func(r *run) bool { return !isFilling(r) && r.elapsedDays < maxElapsedDays },
	}},
	{name: "compare usage", weight: 2, commands: []string{"user usage"}, conditions: canWrite, execute: compareUsage},
	{name: "migrate a user", weight: 0.5, commands: []string{"migrate --sync", "migrate --check"}, execute: migrateUser,
		conditions: []condition{hasRecords, hasNoSuspendedUser, func(r *run) bool { return !r.defaults.rule.hasPastDate }}},
}

// hasNoSuspendedUser is a condition of `migrate --sync` and `--check`, which report each suspended user of the cluster.
func hasNoSuspendedUser(r *run) bool {
	return !slices.ContainsFunc(r.users, func(u *user) bool { return u.getErrorCode() == "UserSuspended" })
}

func listReadableKeys(u *user) []string {
	return slices.DeleteFunc(u.listKeys(), func(key string) bool {
		current := u.getCurrentVersion(key)
		return current == nil || current.blob != blobIntact
	})
}

func hasReadableObject(u *user) bool { return u.isServed() && len(listReadableKeys(u)) > 0 }

func (r *run) addUser(existed bool) *user {
	u := &user{id: r.generateName("user"), existed: existed, bucket: newBucket(), requests: map[string]erasureRequest{}, history: newHistory(newBucket())}
	if isFilling(r) {
		u.candidates = []*bucket{newBucket()}
	}
	r.users = append(r.users, u)
	return u
}

func createUser(r *run) { r.runCLI(0, "user create", r.addUser(true).id) }

func passDays(r *run) {
	dayCount := chooseOne(r, 1, 1, 1, 2, 3, 7)
	r.elapsedDays += dayCount
	r.logf("%d days, to day %d", dayCount, r.elapsedDays)
	// The minute keeps every deadline that is a whole number of days after an earlier step in the past.
	r.clock.AdvanceTime(time.Duration(dayCount)*day + time.Minute)
	r.daysPassedAt = time.Now()
}

// waitForKeyNodeClocks precedes a request that starts a delay. That counts from the clocks
// that the key nodes last reported to their leader, which no command shows.
func (r *run) waitForKeyNodeClocks() {
	const sixReportIntervals = 3 * time.Second
	time.Sleep(time.Until(r.daysPassedAt.Add(sixReportIntervals)))
}

type s3Request func(context.Context, harness.S3Client) error

// sendRequest requires that an idempotent request succeeds.
func (r *run) sendRequest(request s3Request) {
	r.t.Helper()
	gateway := chooseOne(r, r.gateways...)
	harness.RequireNoError(r.t, r.retryRequest(harness.Timeout, func(ctx context.Context) error { return request(ctx, gateway) }))
}

// changeObject sends a request that is not idempotent. After a 503 it repeats the request only if the bucket is unchanged.
func (r *run) changeObject(u *user, request s3Request) {
	r.t.Helper()
	wasSent := false
	r.sendRequest(func(ctx context.Context, gateway harness.S3Client) error {
		if wasSent {
			if actual, err := readBucket(ctx, gateway, u.id); err != nil || !slices.Equal(actual, r.describeBucket(u.bucket)) {
				return err
			}
		}
		wasSent = true
		return request(ctx, gateway)
	})
}

func (r *run) listObjectVersions(u *user, key string) (listing *s3.ListObjectVersionsOutput) {
	r.sendRequest(func(ctx context.Context, gateway harness.S3Client) (err error) {
		listing, err = gateway.ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: &u.id, Prefix: &key})
		return err
	})
	return listing
}

// recordWrite adds v to the model, with the ID and ETag that the cluster gave it.
func (r *run) recordWrite(u *user, v version) {
	if listed := r.listObjectVersions(u, v.key).Versions; len(listed) > 0 && !v.isMarker() {
		v.id, v.etag, v.lastModified = *listed[0].VersionId, *listed[0].ETag, *listed[0].LastModified
	}
	r.lastNumber++
	v.writeNumber, v.writtenAt = r.lastNumber, r.now
	u.addVersion(v, u.isHeld)
	u.recordChange(v.key)
	r.advanceTime(r.now)
}

func putObjects(r *run) {
	for range 3 {
		r.putObject(r.chooseUser((*user).isServed))
	}
}

func (r *run) putObject(u *user) {
	kind := chooseOne(r, "note", "note", "note", "photo", "photo", "photo", "photo", "video")
	v := version{key: chooseOne(r, objectKeys...), content: r.generateName(kind)}
	r.logf("PUT %s/%v", u.id, v)
	r.changeObject(u, func(ctx context.Context, gateway harness.S3Client) error {
		if kind == "video" {
			return putMultipart(ctx, gateway, u.id, v)
		}
		return gateway.Put(ctx, u.id, v.key, generateBody(v.content))
	})
	r.recordWrite(u, v)
}

func putMultipart(ctx context.Context, gateway harness.S3Client, userID string, v version) error {
	upload, err := gateway.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: &userID, Key: &v.key})
	if err != nil {
		return err
	}
	part, err := gateway.UploadPart(ctx, &s3.UploadPartInput{
		Bucket: &userID, Key: &v.key, UploadId: upload.UploadId, PartNumber: new(int32(1)), Body: bytes.NewReader(generateBody(v.content)),
	})
	if err != nil {
		return err
	}
	return getError(gateway.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: &userID, Key: &v.key, UploadId: upload.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{ETag: part.ETag, PartNumber: new(int32(1))}}},
	}))
}

func getError[Output any](_ Output, err error) error { return err }

// beginUpload changes nothing in the model: no restore or recovery takes an upload for its object.
// The function that it returns requires that the upload is still open.
func (r *run) beginUpload(u *user) (abort func()) {
	key := chooseOne(r, objectKeys...)
	r.logf("begin an upload of %s/%s", u.id, key)
	var upload *s3.CreateMultipartUploadOutput
	r.sendRequest(func(ctx context.Context, gateway harness.S3Client) (err error) {
		upload, err = gateway.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: &u.id, Key: &key})
		return err
	})
	return func() {
		attemptCount := 0
		r.sendRequest(func(ctx context.Context, gateway harness.S3Client) error {
			_, err := gateway.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: &u.id, Key: &key, UploadId: upload.UploadId})
			if attemptCount++; attemptCount > 1 && harness.GetErrorCode(err) == "NoSuchUpload" {
				return nil
			}
			return err
		})
	}
}

func (r *run) deleteObject(u *user) {
	key := chooseOne(r, append(u.listKeys(), chooseOne(r, objectKeys...))...)
	r.logf("DELETE %s/%s", u.id, key)
	r.changeObject(u, func(ctx context.Context, gateway harness.S3Client) error {
		return getError(gateway.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &u.id, Key: &key}))
	})
	r.recordWrite(u, version{key: key})
}

func (r *run) deleteVersion(u *user, v version) {
	versions, id := u.objects[v.key], v.id
	index := slices.IndexFunc(versions, func(other version) bool { return other.writeNumber == v.writeNumber })
	r.logf("DELETE version %d of %d of %s/%v", index+1, len(versions), u.id, v)
	if v.isMarker() {
		newerMarkers := slices.DeleteFunc(slices.Clone(versions[index+1:]), func(newer version) bool { return !newer.isMarker() })
		listed := r.listObjectVersions(u, v.key).DeleteMarkers
		if len(listed) <= len(newerMarkers) {
			r.t.Fatalf("%s/%s has %d delete markers, expected more", u.id, v.key, len(listed))
		}
		id = *listed[len(newerMarkers)].VersionId
	}
	r.changeObject(u, func(ctx context.Context, gateway harness.S3Client) error {
		return getError(gateway.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &u.id, Key: &v.key, VersionId: &id}))
	})
	u.deletedVersions[v.key] = append(u.deletedVersions[v.key], v)
	if index == len(versions)-1 {
		u.recordChange(v.key)
	} else {
		u.changeCounts[v.key]++
	}
	versions[len(versions)-1].isExpiryMarker = false
	if index > 0 && index == len(versions)-1 && !versions[index-1].isMarker() {
		versions[index-1].earliestExpiry = getLaterTime(versions[index-1].earliestExpiry, r.now.Add(day))
	}
	u.removeVersions(v.key, u.isHeld, func(other version) bool { return other.writeNumber == v.writeNumber })
	r.advanceTime(r.now)
}

func copyObject(r *run) {
	sourceUser, u := r.chooseUser(hasReadableObject), r.chooseUser((*user).isServed)
	source := *sourceUser.getCurrentVersion(chooseOne(r, listReadableKeys(sourceUser)...))
	key := chooseOne(r, objectKeys...)
	r.logf("COPY %s/%v to %s/%s", sourceUser.id, source, u.id, key)
	r.changeObject(u, func(ctx context.Context, gateway harness.S3Client) error {
		return getError(gateway.CopyObject(ctx, &s3.CopyObjectInput{
			Bucket: &u.id, Key: &key, CopySource: new(sourceUser.id + "/" + source.key), MetadataDirective: types.MetadataDirectiveReplace,
		}))
	})
	r.recordWrite(u, version{key: key, content: source.content, isTagged: source.isTagged})
}

func tagObject(r *run) {
	u := r.chooseUser(hasReadableObject)
	v := u.getCurrentVersion(chooseOne(r, listReadableKeys(u)...))
	if u.isHeld {
		u.heldVersions = append(u.heldVersions, *v)
	}
	v.isTagged, v.hasChangedTags = !v.isTagged, true
	u.recordChange(v.key)
	r.logf("%s/%v: isTagged = %v", u.id, v, v.isTagged)
	r.sendRequest(func(ctx context.Context, gateway harness.S3Client) error {
		if !v.isTagged {
			return getError(gateway.DeleteObjectTagging(ctx, &s3.DeleteObjectTaggingInput{Bucket: &u.id, Key: &v.key}))
		}
		tagging := &types.Tagging{TagSet: []types.Tag{expiryTag}}
		return getError(gateway.PutObjectTagging(ctx, &s3.PutObjectTaggingInput{Bucket: &u.id, Key: &v.key, Tagging: tagging}))
	})
}

// changeSettings sends the request that gives the cluster the settings that u has in the model.
func (r *run) changeSettings(u *user, request s3Request) {
	r.logf("%s: %+v", u.id, u.settings)
	r.sendRequest(request)
	u.hasSettings, u.hasRuleHistory = true, u.hasRuleHistory || u.versioning != "" || u.rule != rule{}
	if (settings{versioning: u.versioning, rule: u.rule}) != u.generationSettings {
		u.startGeneration()
	}
	u.recordChange(settingsKey)
}

func (u *user) startGeneration() {
	u.lastGeneration++
	u.generation, u.generationSettings = u.lastGeneration, settings{versioning: u.versioning, rule: u.rule}
}

func setVersioning(r *run) {
	u := r.chooseUser((*user).isServed)
	u.versioning = chooseOne(r, versioningEnabled, versioningEnabled, versioningSuspended)
	r.changeSettings(u, func(ctx context.Context, gateway harness.S3Client) error {
		configuration := &types.VersioningConfiguration{Status: types.BucketVersioningStatus(u.versioning)}
		return getError(gateway.PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{Bucket: &u.id, VersioningConfiguration: configuration}))
	})
}

func setCORS(r *run) {
	u := r.chooseUser((*user).isServed)
	u.corsOrigin = chooseOne(r, "", r.generateName("https://origin"))
	r.changeSettings(u, func(ctx context.Context, gateway harness.S3Client) error {
		if u.corsOrigin == "" {
			return getError(gateway.DeleteBucketCors(ctx, &s3.DeleteBucketCorsInput{Bucket: &u.id}))
		}
		rules := []types.CORSRule{{AllowedOrigins: []string{u.corsOrigin}, AllowedMethods: []string{"GET"}}}
		return getError(gateway.PutBucketCors(ctx, &s3.PutBucketCorsInput{Bucket: &u.id, CORSConfiguration: &types.CORSConfiguration{CORSRules: rules}}))
	})
}

type jsonObject = map[string]any

// generateRule returns a rule or none, and the same as the member "Rules" of a lifecycle document.
func (r *run) generateRule() (rule, []jsonObject) {
	generated := chooseOne(r, rule{}, rule{}, rule{days: 1}, rule{days: 1}, rule{days: 3}, rule{hasPastDate: true},
		rule{noncurrentDays: 1}, rule{days: 1, noncurrentDays: 2})
	if generated == (rule{}) {
		return generated, nil
	}
	generated.id, generated.prefix = r.generateName("rule"), chooseOne(r, "", "", "trash/", "album/")
	generated.needsTag = generated.prefix == "" && r.random.IntN(3) == 0
	document := jsonObject{"ID": generated.id, "Status": "Enabled", "Filter": jsonObject{"Prefix": generated.prefix}}
	if generated.needsTag {
		document["Filter"] = jsonObject{"Tag": expiryTag}
	}
	if generated.hasPastDate {
		document["Expiration"] = jsonObject{"Date": pastDate}
	}
	if generated.days > 0 {
		document["Expiration"] = jsonObject{"Days": generated.days}
	}
	if generated.noncurrentDays > 0 {
		document["NoncurrentVersionExpiration"] = jsonObject{"NoncurrentDays": generated.noncurrentDays}
	}
	return generated, []jsonObject{document}
}

func (r *run) formatJSON(value any) string {
	encoded, err := json.Marshal(value)
	harness.RequireNoError(r.t, err)
	return string(encoded)
}

func setLifecycleRule(r *run) {
	u := r.chooseUser((*user).isServed)
	var documents []jsonObject
	u.rule, documents = r.generateRule()
	r.putLifecycleRules(u, documents)
}

// putLifecycleRules deletes the rules of u if documents is nil.
func (r *run) putLifecycleRules(u *user, documents []jsonObject) {
	configuration := &types.BucketLifecycleConfiguration{Rules: parseJSON[[]types.LifecycleRule](r, r.formatJSON(documents))}
	r.changeSettings(u, func(ctx context.Context, gateway harness.S3Client) error {
		if documents == nil {
			return getError(gateway.DeleteBucketLifecycle(ctx, &s3.DeleteBucketLifecycleInput{Bucket: &u.id}))
		}
		input := &s3.PutBucketLifecycleConfigurationInput{Bucket: &u.id, LifecycleConfiguration: configuration}
		return getError(gateway.PutBucketLifecycleConfiguration(ctx, input))
	})
	if u.areRulesLost {
		u.areRulesLost = false
		u.startGeneration()
	}
	u.ruleGeneration = u.generation
}

// setDefaults returns once every gateway has the defaults. Their sweep races with the next steps.
func setDefaults(r *run) {
	var rules []jsonObject
	r.defaults.rule, rules = r.generateRule()
	r.defaults.corsOrigin = r.generateName("https://default")
	r.logf("%+v", r.defaults)
	corsRules := []jsonObject{{"AllowedOrigins": []string{r.defaults.corsOrigin}, "AllowedMethods": []string{"GET"}}}
	defaults := jsonObject{"Rules": rules, "CORSRules": corsRules}
	if *sourceDirectory == "../.." { // Release 0.5.0 has no quotas.
		defaults["Quota"] = defaultQuota
	}
	r.runCLI(0, "bucket-defaults set --yes", r.writeFile(r.formatJSON(defaults)))
	r.eventCounts["bucket_defaults_changed"]++
	for _, u := range r.listUsers(func(u *user) bool { return u.isServed() }) {
		expected := r.getEffectiveSettings(u.bucket)
		harness.WaitUntil(r.t, "every gateway has the defaults", func() error {
			return runConcurrently(r.gateways, func(gateway harness.S3Client) error {
				actual, err := readSettings(r.t.Context(), gateway, u.id)
				if err == nil && (actual.corsOrigin != expected.corsOrigin || actual.rule.id != expected.rule.id) {
					return fmt.Errorf("settings of %s = %+v, expected %+v", u.id, actual, expected)
				}
				return err
			})
		})
	}
	if shown := r.runCLI(0, "bucket-defaults show"); !strings.Contains(shown, r.defaults.corsOrigin) {
		r.t.Fatalf("defaults = %s, expected %+v", shown, r.defaults)
	}
}

func compareUsage(r *run) {
	u := r.chooseUser((*user).isServed)
	harness.RequireNoError(r.t, checkUsage(parseJSON[client.Usage](r, r.runCLI(0, "user usage --json", u.id)), u.bucket))
}

// migrateUser copies two new users, one of whom then deletes the only object at the source.
func migrateUser(r *run) {
	prefix := r.generateName("source/users")
	source, users := r.server.getLocation(prefix), []*user{r.addUser(true), r.addUser(true)}
	v := version{key: chooseOne(r, objectKeys...), content: r.generateName("photo")}
	for _, u := range users {
		r.server.putFile(prefix+"/"+u.id+"/"+v.key, generateBody(v.content))
	}
	refusedUsers := tryMigration(r, "migrate", source, users)
	if len(refusedUsers) > 0 {
		refusedAgain := tryMigration(r, "migrate --sync --yes", source, users)
		refusedUsers = slices.DeleteFunc(refusedUsers, func(u *user) bool { return !slices.Contains(refusedAgain, u) })
	}
	for _, u := range users {
		if !slices.Contains(refusedUsers, u) {
			r.recordWrite(u, v)
			u.hasSettings = true // The bucket has a tag.
			u.recordChange(settingsKey)
		}
	}
	if len(refusedUsers) > 0 {
		migrateAfterLoss(r, source, refusedUsers, v)
		deleteAsClient(r, users[0], v.key)
		r.runCLI(1, "migrate --check", source)
		return
	}
	r.server.deleteFile(prefix + "/" + users[0].id + "/" + v.key)
	r.runCLI(1, "migrate --check", source)
	if slices.Contains(tryMigration(r, "migrate --sync --yes --allow-empty", source, users), users[0]) {
		deleteAsClient(r, users[0], v.key)
	} else {
		r.recordWrite(users[0], version{key: v.key})
	}
	r.runCLI(0, "migrate --check", source)
}

// tryMigration returns the users who were refused because their partition's earlier replicas may return,
// which the model cannot predict after a loss. Any other problem, or a refusal without a loss, fails the test.
func tryMigration(r *run, commandLine, source string, users []*user) (refusedUsers []*user) {
	r.logf("%s %s", commandLine, source)
	result := r.tryCLI(commandLine, source)
	refusalCount := 0
	for line := range strings.Lines(result.Stderr) {
		index := slices.IndexFunc(users, func(u *user) bool { return strings.Contains(line, "/"+u.id+"/") })
		if index >= 0 && r.incarnation.number > 0 && strings.Contains(line, "its earlier replicas may hold the app's writes") {
			refusedUsers, refusalCount = append(refusedUsers, users[index]), refusalCount+1
		}
	}
	r.requireExitCode(commandLine, result, getExitCode(refusalCount > 0))
	if refusalCount > 0 && !strings.Contains(result.Stderr, fmt.Sprintf("shredstore: %d objects or users failed or differ", refusalCount)) {
		r.t.Fatalf("%s: expected no problem besides %d refusals for earlier replicas\n%s%s", commandLine, refusalCount, result.Stdout, result.Stderr)
	}
	r.logf("%d of %d users were refused", refusalCount, len(users))
	// The order of the lines varies between runs.
	return slices.DeleteFunc(slices.Clone(users), func(u *user) bool { return !slices.Contains(refusedUsers, u) })
}

// migrateAfterLoss gives refusedUsers, with plain requests, the buckets that the migration would have written.
func migrateAfterLoss(r *run, source string, refusedUsers []*user, v version) {
	r.runCLI(1, "migrate --check", source)
	for _, u := range refusedUsers {
		r.changeObject(u, func(ctx context.Context, gateway harness.S3Client) error {
			return gateway.Put(ctx, u.id, v.key, generateBody(v.content))
		})
		r.recordWrite(u, v)
		r.changeSettings(u, func(ctx context.Context, gateway harness.S3Client) error {
			return getError(gateway.PutBucketTagging(ctx, &s3.PutBucketTaggingInput{Bucket: &u.id, Tagging: &types.Tagging{TagSet: []types.Tag{expiryTag}}}))
		})
	}
}

func deleteAsClient(r *run, u *user, key string) {
	r.changeObject(u, func(ctx context.Context, gateway harness.S3Client) error {
		return getError(gateway.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &u.id, Key: &key}))
	})
	r.recordWrite(u, version{key: key})
}
