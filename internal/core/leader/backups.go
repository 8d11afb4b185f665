package leader

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/news"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// backupReview is how often a Body with a schedule looks whether its backup is late, which time alone can bring about.
const backupReview = time.Minute

func (l *Leader) troublesOfBackups() []news.Trouble {
	text := l.speculative.View.BackupTrouble(time.Unix(0, l.clock.BodyTime(l.speculative)))
	if text == "" {
		return nil
	}
	return []news.Trouble{{Kind: record.NoBackup, Text: text}}
}
