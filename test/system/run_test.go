package system

import (
	"bytes"
	"encoding/json"
	"fmt"
	"hash/fnv"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harbornote/shredstore/client"
	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/test/harness"
)

const day = 24 * time.Hour

const pollInterval = 200 * time.Millisecond

// step is one kind of action. It changes both the cluster and the model.
type step struct {
	name   string
	weight float64
	// isInEverySeed exempts the step from the selection in selectSeedSteps.
	isInEverySeed bool
	// commands are executed by each call of execute, with at least the given flags.
	commands []string
	// conditions must all hold before the step.
	conditions []condition
	execute    func(*run)
}

type condition func(*run) bool

func hasRecords(r *run) bool   { return !r.areRecordsLost }
func lacksRecords(r *run) bool { return r.areRecordsLost }
func hasBackup(r *run) bool    { return len(r.backups) > 0 }

func hasUser(isSelected func(*user) bool) condition {
	return func(r *run) bool { return slices.ContainsFunc(r.users, isSelected) }
}

type accessKey struct{ id, secret string }

// run is the cluster and the model of one seed.
type run struct {
	model
	t     *testing.T
	seed  uint64
	steps []step
	// script names the first steps, which are not drawn.
	script []string
	// random is seeded again for each step, so that one step's draws do not shift the next one's.
	random *rand.Rand

	cluster *harness.Cluster
	// recordNodes hold every partition and blobNodes every volume. They are the same three nodes, or three each.
	recordNodes, blobNodes []*harness.Node
	gateways               []harness.S3Client
	clock                  harness.WallClock
	server                 *s3Server
	directory              string
	worker                 modelWorker
	// adminKey has every permission, and supportKey only erase.
	adminKey, supportKey accessKey

	// devices maps a user ID to its *modelDevice, and messages to the ciphertext of a KMS call.
	devices, messages sync.Map

	daysPassedAt     time.Time
	isRestoreRunning bool
	lastNumber       int
	// stepCommands holds the arguments of each command of the current step.
	stepCommands [][]string
}

func supportsCommand(executable, command string) bool {
	words := strings.Split(command, " --")
	help, _ := exec.Command(executable, append(strings.Fields(words[0]), "--help")...).Output() // An unknown command prints no usage.
	isFlagMissing := func(flag string) bool { return !bytes.Contains(help, []byte(" --"+flag+" ")) }
	return bytes.Contains(help, []byte("Usage:\n  shredstore "+words[0])) && !slices.ContainsFunc(words[1:], isFlagMissing)
}

func selectSupportedSteps(t *testing.T, executable string) []step {
	return slices.DeleteFunc(slices.Clone(allSteps), func(s step) bool {
		isUnsupported := slices.ContainsFunc(s.commands, func(command string) bool { return !supportsCommand(executable, command) })
		if isUnsupported && *sourceDirectory == "../.." {
			t.Errorf("step %q needs one of %q, which this tree lacks", s.name, s.commands)
		}
		return isUnsupported
	})
}

func newRandom(seed uint64, purpose ...any) *rand.Rand {
	hash := fnv.New64a()
	fmt.Fprintln(hash, seed, purpose)
	return rand.New(rand.NewPCG(seed, hash.Sum64()))
}

// selectSeedSteps leaves out half of the steps. The others then meet more often, and a frequent fault does not hide the rare ones.
func selectSeedSteps(seed uint64, steps []step) []step {
	return slices.DeleteFunc(slices.Clone(steps), func(s step) bool { return !s.isInEverySeed && newRandom(seed, s.name).IntN(2) == 0 })
}

func startRun(t *testing.T, executable string, seed uint64, steps []step) *run {
	r := &run{t: t, seed: seed, steps: steps, random: newRandom(seed), clock: harness.NewWallClock(t), directory: t.TempDir()}
	r.model = model{accessKeys: map[accessKey]bool{}, tokens: map[string]bool{}, eventCounts: map[string]int{}, maxMovesPerNode: 4}
	r.server = startS3Server(t, r.clock)
	r.cluster = harness.New(t, harness.Options{
		Executable: executable, KeyNodeCount: 3, PartitionCount: 1 + r.random.IntN(2),
		BackupRepository: r.server.getLocation("backups/first"),
		// A cached chunk would hide its loss.
		ExtraArguments: map[wire.Role][]string{wire.RoleGateway: {"--chunk-cache-bytes", "1"}},
	})
	fmt.Fprintf(t.Output(), "steps of %s:\n", t.Name())
	r.recordNodes, r.blobNodes = r.cluster.ListNodes(wire.RoleStorage), r.cluster.ListNodes(wire.RoleStorage)
	if r.random.IntN(4) == 0 && supportsCommand(executable, "serve --records-only") {
		r.logf("records and blobs are on separate nodes")
		for index, node := range r.recordNodes {
			node.Command = append(node.Command, "--records-only")
			r.blobNodes[index] = r.cluster.AddNode(wire.RoleStorage)
			r.blobNodes[index].Command = append(r.blobNodes[index].Command, "--blobs-only")
		}
	}
	harness.ApplyToNodes(r.cluster.ListNodes(wire.AllRoles), r.prepareNode)
	r.cluster.StartFromInit(executable)

	r.adminKey = accessKey{r.cluster.AccessKey.ID, r.cluster.AccessKey.Secret}
	adminPermissions := "read,write,erase,hold,audit,admin"
	if *sourceDirectory == "../.." { // Release 0.5.0 has no KMS calls.
		adminPermissions += ",crypto"
	}
	r.adminKey, r.supportKey = r.createAccessKey(adminPermissions), r.createAccessKey("erase")
	r.gateways = []harness.S3Client{r.newS3Client(0, r.adminKey), r.newS3Client(1, r.adminKey)}
	r.runCLI(0, "policy --backup-interval 0 --repair-delay 5s --yes")
	if supportsCommand(executable, "policy --continuous-backup") { // It would add backups that the model lacks, so only its own steps enable it.
		r.stopInitialRounds()
	}
	// From 01:00, only the step that passes days reaches a midnight.
	r.clock.AdvanceTime(time.Until(roundUpToMidnight(time.Now()).Add(time.Hour)))
	r.daysPassedAt = time.Now()
	r.advanceTime(r.clock.GetTime())
	for range 3 {
		createUser(r)
		putObjects(r)
	}
	return r
}

func (r *run) listEnvironment() []string {
	return []string{
		r.clock.GetEnvironmentEntry(), "GOMAXPROCS=2",
		"SHREDSTORE_BACKUP_ACCESS_KEY_ID=test", "SHREDSTORE_BACKUP_SECRET_ACCESS_KEY=test",
		"SHREDSTORE_SOURCE_ACCESS_KEY_ID=test", "SHREDSTORE_SOURCE_SECRET_ACCESS_KEY=test",
	}
}

func (r *run) prepareNode(node *harness.Node) {
	node.SetFlag("--cpus", "2")
	node.BlobDirectories = nil
	if node.Role == wire.RoleStorage.String() && !slices.Contains(node.Command, "--records-only") {
		node.BlobDirectories = []string{node.DataDirectory + "-blobs"}
		node.Command = append(node.Command, "--blob-dir", node.BlobDirectories[0])
	}
	node.Command = slices.Concat([]string{"env"}, r.listEnvironment(), node.Command)
}

// chooseStep draws by weight. Each step has its own draw, so a new kind of step changes few of a seed's choices.
func (r *run) chooseStep(index int) (chosen step) {
	leastDraw := math.Inf(1)
	for _, s := range r.steps {
		if index < len(r.script) && s.name != r.script[index] {
			continue
		}
		draw := newRandom(r.seed, index, s.name).ExpFloat64() / s.weight
		if draw < leastDraw && !slices.ContainsFunc(s.conditions, func(holds condition) bool { return !holds(r) }) {
			chosen, leastDraw = s, draw
		}
	}
	if chosen.execute == nil {
		r.t.Fatalf("step %d of script %q does not exist, or its conditions do not hold", index+1, r.script)
	}
	return chosen
}

func (r *run) runSteps(count int) {
	startedAt := time.Now()
	for index := 0; index < count || r.areRecordsLost; index++ {
		s := r.chooseStep(index)
		fmt.Fprintf(r.t.Output(), "%d. %s (at %.1f s)\n", index+1, s.name, time.Since(startedAt).Seconds())
		r.random, r.stepCommands = newRandom(r.seed, index), nil
		s.execute(r)
		for _, command := range s.commands {
			r.requireExecuted(command)
		}
		r.compareWithModel()
	}
	fmt.Fprintf(r.t.Output(), "final comparison (at %.1f s)\n", time.Since(startedAt).Seconds())
	for _, compare := range []func(*run){compareDamage, compareHolds, verifyBackups, compareCredentials, comparePolicy, compareEvents} {
		compare(r)
	}
}

func (r *run) requireExecuted(command string) {
	if !slices.ContainsFunc(r.stepCommands, func(arguments []string) bool {
		return !slices.ContainsFunc(strings.Fields(command), func(word string) bool { return !slices.Contains(arguments, word) })
	}) {
		r.t.Fatalf("the step declares the command %q, but ran only %q", command, r.stepCommands)
	}
}

func (r *run) logf(format string, arguments ...any) {
	fmt.Fprintf(r.t.Output(), "      "+format+"\n", arguments...)
}

func chooseOne[Item any](r *run, items ...Item) Item { return items[r.random.IntN(len(items))] }

func (r *run) chooseUser(isSelected func(*user) bool) *user {
	return chooseOne(r, r.listUsers(isSelected)...)
}

// generateName returns prefix with a number that is unique in the run.
func (r *run) generateName(prefix string) string {
	r.lastNumber++
	return fmt.Sprint(prefix, "-", r.lastNumber)
}

func (r *run) generatePath() string { return filepath.Join(r.directory, r.generateName("file")) }

func (r *run) writeFile(content string) (path string) {
	path = r.generatePath()
	harness.RequireNoError(r.t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// startCLI starts a command with the words of commandLine and then arguments. The channel receives its result.
func (r *run) startCLI(key accessKey, commandLine string, arguments ...string) (*os.Process, <-chan harness.Result) {
	arguments = append(strings.Fields(commandLine), arguments...)
	r.stepCommands = append(r.stepCommands, arguments)
	var stdout, stderr bytes.Buffer
	command := r.cluster.NewCommand(r.cluster.Executable, arguments...)
	command.Env = slices.Concat(command.Env, r.listEnvironment(), []string{"AWS_ACCESS_KEY_ID=" + key.id, "AWS_SECRET_ACCESS_KEY=" + key.secret})
	command.Stdout, command.Stderr = &stdout, &stderr
	harness.RequireNoError(r.t, command.Start())
	results := make(chan harness.Result, 1)
	go func() {
		_ = command.Wait() // The result has the exit code.
		results <- harness.Result{Stdout: stdout.String(), Stderr: stderr.String(), ExitCode: command.ProcessState.ExitCode()}
	}()
	return command.Process, results
}

// tryCLI logs nothing, so it suits polling.
func (r *run) tryCLI(commandLine string, arguments ...string) harness.Result {
	_, results := r.startCLI(r.adminKey, commandLine, arguments...)
	return <-results
}

func (r *run) runCLI(expectedExitCode int, commandLine string, arguments ...string) string {
	r.t.Helper()
	return r.runCLIWithKey(r.adminKey, expectedExitCode, commandLine, arguments...)
}

func (r *run) runCLIWithKey(key accessKey, expectedExitCode int, commandLine string, arguments ...string) string {
	r.t.Helper()
	description := strings.Join(append([]string{commandLine}, arguments...), " ")
	if key == r.supportKey {
		description += " (with the support key)"
	}
	r.logf("%s", description)
	_, results := r.startCLI(key, commandLine, arguments...)
	return r.requireExitCode(description, <-results, expectedExitCode)
}

func (r *run) requireExitCode(description string, result harness.Result, expected int) (stdout string) {
	r.t.Helper()
	if result.ExitCode != expected {
		r.t.Fatalf("%s: exit code = %d, expected %d\n%s%s", description, result.ExitCode, expected, result.Stdout, result.Stderr)
	}
	return result.Stdout
}

// waitForSuccess repeats a command that the documentation says to wait for.
func (r *run) waitForSuccess(commandLine string, arguments ...string) {
	r.t.Helper()
	r.logf("%s %s", commandLine, strings.Join(arguments, " "))
	harness.WaitUntil(r.t, commandLine+" succeeds", func() error {
		if result := r.tryCLI(commandLine, arguments...); result.ExitCode != 0 {
			time.Sleep(pollInterval)
			return fmt.Errorf("%+v", result)
		}
		return nil
	})
}

func (r *run) requireOutcome(description string, result harness.Result, expected outcome) {
	r.t.Helper()
	r.logf("%.200s", strings.TrimSpace(result.Stdout+result.Stderr))
	r.requireExitCode(description, result, getExitCode(expected == mustFail || (expected == mayFail && result.ExitCode == 1)))
}

func getExitCode(isFailure bool) int {
	if isFailure {
		return 1
	}
	return 0
}

func parseJSON[Value any](r *run, encoded string) (value Value) {
	r.t.Helper()
	if err := json.Unmarshal([]byte(encoded), &value); err != nil {
		r.t.Fatalf("parse %q: %v", encoded, err)
	}
	return value
}

func (r *run) createAccessKey(permissions string) accessKey {
	key := parseJSON[client.AccessKey](r, r.runCLI(0, "access-key create --json --permissions", permissions))
	return accessKey{key.ID, key.Secret}
}

func listUserIDs(users []*user) (ids []string) {
	for _, u := range users {
		ids = append(ids, u.id)
	}
	return ids
}
