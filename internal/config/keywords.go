package config

import "kiwara.example/steer/internal/config/yamlfile"

// UnmarshalText ignores letter case.
func (t *Tier) UnmarshalText(text []byte) error { return yamlfile.DecodeKeyword(t, text) }

// UnmarshalText ignores letter case.
func (r *Role) UnmarshalText(text []byte) error { return yamlfile.DecodeKeyword(r, text) }

// UnmarshalText ignores letter case.
func (m *Mode) UnmarshalText(text []byte) error { return yamlfile.DecodeKeyword(m, text) }

// UnmarshalText ignores letter case.
func (g *Gate) UnmarshalText(text []byte) error { return yamlfile.DecodeKeyword(g, text) }

// UnmarshalText ignores letter case.
func (s *SigningScheme) UnmarshalText(text []byte) error { return yamlfile.DecodeKeyword(s, text) }
