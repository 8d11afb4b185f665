package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/api"
)

// Installation asks a host about its binary. This and the other methods for upgrades are for a Client that knows only that host.
func (c *Client) Installation(ctx context.Context) (*api.Installation, error) {
	return fetch[api.Installation](ctx, c, http.MethodGet, "/v1/upgrade", nil)
}

// Deliver offers a binary, and sends what the host lacks of it. The patience is for each request.
func (c *Client) Deliver(ctx context.Context, b api.Binary, content io.ReaderAt, patience time.Duration) error {
	offering, cancel := context.WithTimeout(ctx, patience)
	has, err := c.OfferBinary(offering, b)
	cancel()
	if err != nil {
		return err
	}
	buffer := make([]byte, api.PieceBytes)
	for at := has.Bytes; at < b.Size; at += api.PieceBytes {
		piece := buffer[:min(api.PieceBytes, b.Size-at)]
		if _, err := content.ReadAt(piece, at); err != nil {
			return err
		}
		sending, cancel := context.WithTimeout(ctx, patience)
		err := c.SendPiece(sending, b, at, piece)
		if cancel(); err != nil {
			return err
		}
	}
	return nil
}

// OfferBinary readies the host for the pieces of a binary, and says how much of that it has.
func (c *Client) OfferBinary(ctx context.Context, b api.Binary) (*api.Received, error) {
	return fetch[api.Received](ctx, c, http.MethodPost, "/v1/upgrade/offer", b)
}

// SendPiece sends a part of the binary that was offered.
func (c *Client) SendPiece(ctx context.Context, b api.Binary, at int64, piece []byte) error {
	return c.put(ctx, fmt.Sprintf("/v1/upgrade/binary/%s/%d", b.Digest, at), piece)
}

func (c *Client) put(ctx context.Context, path string, content []byte) error {
	c.mu.Lock()
	targets := slices.DeleteFunc(c.targets(), func(t target) bool { return t.addr == "" })
	c.mu.Unlock()
	conn, err := c.dialAny(ctx, targets)
	if err != nil {
		return err
	}
	return c.requestOn(ctx, conn, false, http.MethodPut, path, content, nil)
}

// Try has the host restart into the binary that it was delivered.
func (c *Client) Try(ctx context.Context, trial api.Trial) error {
	return c.post(ctx, "/v1/upgrade/trial", trial)
}

// Judge ends the host's trial.
func (c *Client) Judge(ctx context.Context, verdict api.Verdict) error {
	return c.post(ctx, "/v1/upgrade/verdict", verdict)
}

// LeaveWord has the host remember another's trial.
func (c *Client) LeaveWord(ctx context.Context, word api.Word) error {
	return c.post(ctx, "/v1/upgrade/word", word)
}
