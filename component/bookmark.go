package component

import "context"

// Bookmarks is the Site that a Source gets from a Body. It keeps one short text for the source,
// such as what it has set up on a server. The text follows the source through moves and edits,
// and ends with the component's state. Both methods wait for a majority, and fail once the
// tenure is over.
type Bookmarks interface {
	// Bookmark returns the text, which is empty at first.
	Bookmark(ctx context.Context) (string, error)
	// SetBookmark returns once the text is saved. It may have up to 1 MiB.
	SetBookmark(ctx context.Context, text string) error
}
