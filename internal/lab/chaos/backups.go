package chaos

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/hosts"
)

// backups are taken throughout a run, whatever the faults. In the end a sample of them is restored, and judged by the diary in it.
type backups struct {
	*diary

	mutex  sync.Mutex
	taken  int
	sample []backup
}

type backup struct {
	content []byte
	// due is the newest number of the diary that was saved before it began.
	due uint64
}

const backupEvery, backupLimit, backupSample = 3 * time.Second, 10 * time.Second, 8

func (b *backups) begin() { b.every(b.ctx, backupEvery, b.take) }

// take passes over a backup that fails, since that promises nothing.
func (b *backups) take() {
	ctx, cancel := context.WithTimeout(b.ctx, backupLimit)
	defer cancel()
	due, content := b.judge.NewestSaved(), new(bytes.Buffer)
	if b.entrance().Backup(ctx, content) != nil {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.taken++; len(b.sample) < backupSample {
		b.sample = append(b.sample, backup{content.Bytes(), due})
	} else if i := rand.IntN(b.taken); i < backupSample {
		b.sample[i] = backup{content.Bytes(), due}
	}
}

func (b *backups) finish(cluster *hosts.Cluster) {
	b.take()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.sample) == 0 {
		b.checker.Report(history.Stuck, "not even the healed Body gives a backup")
	}
	for i, one := range b.sample {
		if err := b.restore(cluster, fmt.Sprint("restored", i+1), one); err != nil {
			b.checker.Report(history.Missing, "a backup cannot be restored: %v", err)
		}
		if b.checker.Summary().Violations > 0 {
			return
		}
	}
}

// restore recovers a Body beside the one that still runs. It is held, so if it did act, that would show as a repeated effect.
func (b *backups) restore(cluster *hosts.Cluster, name string, one backup) error {
	host, err := cluster.NewHost(name, "compute", "storage")
	if err != nil {
		return err
	}
	file := host.Dir + ".backup"
	if err := os.WriteFile(file, one.content, 0o600); err != nil {
		return err
	}
	if err := host.Enrol(b.ctx, "recover", file); err != nil {
		return err
	}
	if err := host.Start(b.ctx); err != nil {
		return err
	}
	defer host.Kill()
	client, err := host.Connect("", true)
	if err != nil {
		return err
	}
	defer client.Close()
	entries := b.await(client, one.due)
	for i := range entries {
		entries[i].Time = time.Time{} // The new Body dates an entry that was still on its way by a clock of its own.
	}
	b.judge.Restored(name, one.due, entries)
	return nil
}
