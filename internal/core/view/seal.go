package view

// SealVersion is the first in which a Member has a SealKey.
const SealVersion = 6
