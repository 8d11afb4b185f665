package api

import (
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host/password"
)

func TestAnImportWaitsUntilEveryHostCanCheckAWrappedHash(t *testing.T) {
	users := []api.MQTTUser{{Name: "lamp", Hash: "$argon2id$v=19$m=256,t=2,p=1$c29tZXNhbHQ$nf65EOgLrQMR/uIPnA4rEsF5h7TKyQwu9U1bMCHGi/4"}}
	if err := wrapHashes(users, &view.View{Version: password.WrappedSince - 1}); err == nil || !strings.Contains(err.Error(), "upgrade") {
		t.Errorf("an earlier version gave %v", err)
	}
}
