// Package seal encrypts what a blind holder keeps, and opens it again at home.
//
// A leader draws a [Key], which exists only in its memory, and gives the blind holder an [Envelope] that
// wraps the key to an [Audience]. A [Ring] opens envelopes, and then whatever their keys have sealed.
// A blob outlives every key, so its name and its key derive from its hash and the Body's [Secret].
// What two members send each other through the blind holder goes in a [Channel].
//
// The primitives are HPKE for members, age for backup keys, Noise for channels, HKDF, and XChaCha20-Poly1305.
// Every nonce under a Key is random, so none depends on a counter that a restart or an image could set back.
//
// The caller's duties:
//   - Draw a new Key in each term, and whenever the Audience changes.
//   - Have an Envelope synced before anything that its key has sealed.
//   - Keep each member's Reader, the countersigns and the Secret from the blind holder.
//   - Put nobody in an Audience who was removed before one of its countersigns was drawn.
package seal
