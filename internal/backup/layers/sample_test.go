package layers

import (
	"context"
	"testing"

	"github.com/harbornote/shredstore/internal/backup/repository"
)

// checksumRepository lists what computeChecksum returns for each file.
type checksumRepository struct {
	*memoryRepository
	computeChecksum func([]byte) repository.Checksum
}

func (r checksumRepository) List(ctx context.Context, prefix string) ([]repository.File, error) {
	listed, err := r.memoryRepository.List(ctx, prefix)
	for index := range listed {
		listed[index].Checksum = r.computeChecksum(r.files[listed[index].Name])
	}
	return listed, err
}

func TestSampleKeepsToItsBudgetAndStoredChecksumsFindTheRest(t *testing.T) {
	const photoCount, fraction = 2000, 0.05
	m := newModel(t, 1, 50)
	m.chunkBytes = 2000
	for index := range photoCount {
		m.putRecord(recordName{m.users[index%len(m.users)], formatKey(index, 0)}, 1, 1)
	}
	backup := m.createBackup(Request{StoresChecksums: true})
	verifySample := func(computeChecksum func([]byte) repository.Checksum) (damage DamageList, verifiedBytes int64) {
		damage = m.inspectBackups([]modelBackup{backup}, func(inspection Inspection, ctx context.Context, _ repository.Repository) (InspectionResult, error) {
			inspection.SampleFraction = fraction
			result, err := inspection.Verify(ctx, checksumRepository{m.files, computeChecksum})
			verifiedBytes += result.VerifiedBytes
			return result, err
		}).Damage
		return damage, verifiedBytes
	}
	// The second stands for a bucket with SSE-KMS, whose checksums all differ.
	for _, computeChecksum := range []func([]byte) repository.Checksum{repository.ComputeChecksum, func([]byte) repository.Checksum { return repository.Checksum{1} }} {
		damage, verifiedBytes := verifySample(computeChecksum)
		if budget := fraction * float64(m.files.writtenBytes); len(damage) > 0 || float64(verifiedBytes) < budget/2 || float64(verifiedBytes) > 4*budget {
			t.Errorf("read %d bytes and found %v, expected about %.0f bytes and no damage", verifiedBytes, damage, budget)
		}
	}
	names := m.listFiles(blobDirectory)[:photoCount/4]
	for _, name := range names {
		m.files.files[name][10]++
	}
	if damage, _ := verifySample(repository.ComputeChecksum); len(damage) != len(names) {
		t.Errorf("found %d damaged files, expected %d", len(damage), len(names))
	}
}
