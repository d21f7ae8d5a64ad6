// Package archive keeps a continuous copy of the key service's state in the
// backup repository: a base, which is an export of the state, and segments,
// which hold the commands after it. Like a data directory, it holds only wrapped
// keys and encrypted shares.
//
// # Writing
//
//   - Changes are archived every 0.5 s, and sooner when a request waits for that. Members destroy a seal key only
//     after the archive holds an epoch under the next one, so a majority of the current seal stores opens the current
//     archive, and no older copy from before a receipt.
//   - While the repository is unreachable, new users go to the mirrors, erasure requests take effect but get 503,
//     receipts wait for up to 12 hours, and data backups do not complete. A restore of lost partitions and `partition
//     recover` also wait until the archive is written.
//   - While the repository works but is over 32 MiB behind, requests that create several users wait; those for one
//     user do not. The wait ends if the repository fails or stores no segment for 10 s. A backlog over 128 MiB, or 12
//     bytes for each user up to 512 MiB, is copied from the segments of a mirror, and so is one that a restart has
//     dropped. It leaves a gap if no mirror has it, or if it exceeds the segments that demand a base.
//   - The archive is one base, about the size of a key node's database, and segments of later changes. The leader
//     writes a new base and deletes the old files when the segments exceed half of the base (at least 512 MiB; in a
//     mirror, twice the base) or 50,000 files. It writes that base at 32 MiB/s, or four times as fast as the segments
//     up to 200 MiB/s, which the repository and the mirrors share. Allow for four times the database.
//     It writes fewer parts at a time while the segments are behind, and one from a backlog of 16 MiB on.
//   - A mirror gets a base, or a new record of the mirrors, only after the repository has those commands, unless the
//     repository has failed or is 5 s behind. A recovery would otherwise take the repository for an outdated copy.
//   - The credentials may be append-only, if they can overwrite a file. The leader then logs how many replaced files
//     it could not delete. They take space and slow down its listings, so delete them with other credentials: every
//     `base-`, `manifest-` and `segment-` file whose last 20-digit number is below that of the newest `manifest-` file
//     in its directory. A lifecycle rule by age is unsafe, because the current base can be of any age.
//   - Each file is read back once it is written, in a mirror by its storage node. The leader checks that the previous
//     one is still there. It also reads the archive's end every 2 s, lists it at least every 5 minutes, and reads all
//     files in turn at 256 KiB/s. If an earlier file is missing, damaged, or unreadable while the repository answers,
//     it writes a new base, and receipts wait for that.
//   - A replica of the repository opens only if it is synchronous: with file seal stores, a delay of one seal round
//     (0.5 s) during an erasure wave is too much.
//
// `shredstore status` shows the archive's lag and whether it is recoverable, which needs a read of its end within the
// last 10 s and a reachable majority of seal stores that open it. An archive with a gap is not recoverable until the
// leader has written a new base; `status` names the last sequence before the gap.
//
// After an election or a failure, a base that only the size limits demand waits 15 s for each GB. The next leader
// deletes unfinished bases. If it finds 1.5 times the segments that demand a base, it starts at once and at full speed.
// A mirror keeps its unfinished base through a silence of up to a minute.
//
// The leader signs each file with the key in its seal store, members sign their new seal keys, and each seal store
// records which members a recovery must expect. A recovery therefore refuses files that someone else has added.
//
// # A missing or rolled-back repository
//
// The leader writes nothing to a directory without the marker file. It brings a copy, or a repository that lacks the
// latest files, up to date, but deletes nothing in it. If another key node sees the real repository, the leader hands
// over. Otherwise no seal key is destroyed until an operator confirms the location, so the real repository still
// opens.
//
// A leader that restarted voters have elected first compares its state with the repository and the mirrors: see package mirrors.
//
// # What a recovery loses
//
// It loses what neither the repository nor a mirror that it read has: normally the last 0.5 s. The list assumes the
// current repository or two mirrors, and no `--storage-lost`.
//
//   - A user's creation: It was acknowledged only if you passed `--storage-lost`, or if the repository was failing
//     before the upgrade from 0.5.0 had ended and no mirror was read. The user is unknown, and what was written for
//     that user is unreadable. No earlier complete backup contains such a user; `backup verify --decrypt` counts those
//     in later ones.
//   - An erasure request whose fence committed: The key service finds the fence and requests the erasure again, with a
//     new request time.
//   - A new access key, token or event: It is lost, and was acknowledged or listed only if the copies that were read were failing.
//   - Any other erasure request; a schedule, cancellation or hold; a revocation or removal; a change of the policy or
//     the bucket defaults: It was never acknowledged, and is lost.
//   - A receipt: It was served only in the same case. The erasure stays complete and the receipt stays valid.
//     The cluster issues it again, possibly
//     with other cosignatures.
package archive
