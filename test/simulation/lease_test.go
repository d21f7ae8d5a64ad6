package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/sys/testutil"
	"github.com/harbornote/shredstore/test/harness"
)

const longLease = 3 * time.Minute

// startWithLongLease creates halina, whose key the first gateway caches, and marek.
func (c *cluster) startWithLongLease() {
	c.load.StopLoad()
	testutil.RequireValue(c.admin.CreateUsers(c.t.Context(), "halina", "marek"))
	testutil.RequireNoError(c.t, c.newS3Client(0).Put(c.t.Context(), "halina", "note", nil))
	request := client.ErasurePolicyRequest{GatewayLeaseSeconds: new(int64(longLease.Seconds()))}
	testutil.RequireValue(c.admin.UpdateErasurePolicy(c.t.Context(), request))
}

// readNoteOnce sends one request to the first gateway.
func (c *cluster) readNoteOnce(userID string, overrides ...func(*s3.Options)) error {
	overrides = append(overrides, func(options *s3.Options) { options.Retryer = aws.NopRetryer{} })
	output, err := c.newS3Client(0).GetObject(c.t.Context(), &s3.GetObjectInput{Bucket: &userID, Key: new("note")}, overrides...)
	if err != nil {
		return err
	}
	return output.Body.Close()
}

func TestCachedUsersAreServedForTheLeaseWithoutAKeyMajority(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*cluster, []*machine){
		"killed":   func(_ *cluster, keyNodes []*machine) { forEach(keyNodes, (*machine).kill) },
		"isolated": func(c *cluster, keyNodes []*machine) { c.isolate(keyNodes[0]); c.isolate(keyNodes[1]) },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
				c.startWithLongLease()
				injectFault(c, c.shuffleMachines(wire.RoleKey)[:2])
				failedAt := time.Now()
				for time.Sleep(time.Second); time.Since(failedAt) < longLease-15*time.Second; time.Sleep(10 * time.Second) {
					testutil.RequireNoError(c.t, c.newS3Client(0).Put(c.t.Context(), "halina", "note", []byte("text")))
					testutil.RequireNoError(c.t, c.readNoteOnce("halina"))
					startedAt := time.Now()
					if err := c.readNoteOnce("marek"); harness.GetErrorCode(err) != "ServiceUnavailable" || time.Since(startedAt) > time.Second {
						c.t.Fatalf("an uncached user got %v after %s, expected ServiceUnavailable within 1 s", err, time.Since(startedAt))
					}
				}
				time.Sleep(time.Until(failedAt.Add(longLease)))
				if err := c.readNoteOnce("halina"); harness.GetErrorCode(err) != "ServiceUnavailable" {
					c.t.Fatalf("error = %v after the lease, expected ServiceUnavailable", err)
				}
			})
		})
	}
}

func TestRestrictionsSucceedOnlyAfterTheLeaseOfACutOffGateway(t *testing.T) {
	t.Parallel()
	for name, restrict := range map[string]func(c *cluster, admin *client.Client, accessKeyID string) error{
		"revocation": func(c *cluster, admin *client.Client, accessKeyID string) error {
			return admin.RevokeAccessKey(c.t.Context(), accessKeyID)
		},
		"suspension": func(c *cluster, admin *client.Client, _ string) error {
			request := client.ErasuresRequest{Users: []string{"halina"}, NotBefore: time.Now().Add(time.Hour), Suspend: true}
			_, err := admin.ScheduleErasures(c.t.Context(), request)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
				key := testutil.RequireValue(c.admin.CreateAccessKey(c.t.Context(), client.CreateAccessKeyRequest{Permissions: []string{"read"}}))
				useKey := func(options *s3.Options) {
					options.Credentials = credentials.NewStaticCredentialsProvider(key.ID, key.Secret, "")
				}
				c.startWithLongLease()
				c.cutLinks(c.listMachines(wire.RoleGateway)[:1], c.listMachines(wire.RoleKey))
				testutil.RequireNoError(c.t, c.readNoteOnce("halina", useKey))
				testutil.RequireNoError(c.t, restrict(c, c.newAdminClient(c.target.Gateways[1].URL), key.ID))
				if c.readNoteOnce("halina", useKey) == nil {
					c.t.Error("the gateway still serves the user with the access key")
				}
			})
		})
	}
}

func TestGatewayLeaseOutsideItsRangeIsRefused(t *testing.T) {
	simulate(t, layout{keyNodeCount: 3}, func(c *cluster) {
		for _, seconds := range []int64{-1, 0, 29, 3601, 1 << 62} {
			request := client.ErasurePolicyRequest{GatewayLeaseSeconds: &seconds, MinimumDelaySeconds: new(int64(60))}
			if _, err := c.admin.UpdateErasurePolicy(c.t.Context(), request); !errors.Is(err, client.ErrInvalid) {
				c.t.Errorf("error = %v for %d s, expected %v", err, seconds, client.ErrInvalid)
			}
		}
		policy := testutil.RequireValue(c.admin.UpdateErasurePolicy(c.t.Context(), client.ErasurePolicyRequest{}))
		if expected := (client.ErasurePolicy{GatewayLeaseSeconds: 30}); policy != expected {
			c.t.Errorf("policy = %+v, expected %+v", policy, expected)
		}
	})
}
