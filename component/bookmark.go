package component

import "context"

// Bookmarks is the Site that a Source gets from a Body. It keeps one short text for the source,
// such as what it has set up on a server. The text follows the source through moves and edits,
// and ends with the component's state, which a deploy asks about. Its methods wait for a majority,
// and fail once the tenure is over.
type Bookmarks interface {
	// Bookmark returns the text, which is empty at first.
	Bookmark(ctx context.Context) (string, error)
	// SetBookmark returns once the text is saved. It may have up to 1 MiB.
	SetBookmark(ctx context.Context, text string) error
	// MayHaveMissed lists a possible loss of readings that the source never saw. Only the latest report
	// of each cause is kept, so the cause should be a constant sentence, of up to 200 bytes.
	MayHaveMissed(ctx context.Context, cause string) error
}
