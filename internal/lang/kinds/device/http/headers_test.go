package http_test

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
)

func TestABlocksOwnIdempotencyKeyIsSent(t *testing.T) {
	url, requests := rig.Record(t, "Idempotency-Key", "Bodyline-Token")
	for attribute, want := range map[string]string{
		`headers = { "Idempotency-Key" = value }`:        "order-17",
		`headers = { "idempotency-key" = "fixed" }`:      "fixed",
		`secret_headers = { "Idempotency-Key" = "key" }`: "Bearer hunter2hunter2",
		`headers = { Other = value }`:                    "t0k",
	} {
		must(t, rig.New(t, `http "it" { ; from = in ; url = %q ; %s ; }`, url, attribute).Act("order-17"))
		rig.Equal(t, rig.Receive(t, requests)[1:3], want, "t0k")
	}
}
