package api

import (
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/host/access"
)

func TestReportsTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in, finish := newPlaces(), make(chan struct{})
		var begun atomic.Int32
		report := inTurn(func(*Request) (any, error) { begun.Add(1); <-finish; return done, nil })
		ask := func(c access.Credential) {
			_, _ = report(&Request{Request: new(http.Request), Grant: access.Grant{Credential: c}, places: in})
		}
		for range 3 * maxReports {
			go ask(access.Credential{Token: ident.Hash{1}, Here: ident.Hash{2}})
		}
		go ask(access.Credential{Key: ident.Hash{2}, Here: ident.Hash{2}})
		if synctest.Wait(); begun.Load() != maxReports+1 {
			t.Errorf("%d reports are drawn up at once, the operator's included", begun.Load())
		}
		close(finish)
		if synctest.Wait(); begun.Load() != 3*maxReports+1 {
			t.Errorf("only %d reports had their turn", begun.Load())
		}
	})
}
