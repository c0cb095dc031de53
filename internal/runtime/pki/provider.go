package pki

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"

	"kiwara.example/steer/internal/config"
)

const providerPrefix = "provider-"

// Dots are escaped, so that no provider's file is mistaken for a temporary file or an added secret of another.
var (
	providerEscaper   = strings.NewReplacer("%", "%25", ".", "%2E")
	providerUnescaper = strings.NewReplacer("%25", "%", "%2E", ".")
)

// NewProviderCredential returns the credential that may send PoP reports and CDN logs, and call the gate, for the PoPs
// of provider only.
func NewProviderCredential(provider string) Credential {
	return Credential(providerPrefix + providerEscaper.Replace(provider))
}

// CreateProviderTokens creates a token for each of providers that has none, and returns how many it created.
func CreateProviderTokens(directory string, providers []config.Provider) (createdCount int, err error) {
	for _, provider := range providers {
		credential := NewProviderCredential(provider.Name)
		_, err = os.Stat(buildAcceptedPath(directory, credential))
		if errors.Is(err, fs.ErrNotExist) {
			createdCount++
			err = createToken(directory, credential)
		}
		if err != nil {
			return 0, err
		}
	}
	return createdCount, nil
}

// listProviderCredentials returns the providers' credentials that directory accepts.
func listProviderCredentials(directory string) (credentials []Credential, err error) {
	entries, err := os.ReadDir(filepath.Join(directory, acceptedDirectory))
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), providerPrefix) && !strings.Contains(entry.Name(), ".") {
			credentials = append(credentials, Credential(entry.Name()))
		}
	}
	return credentials, err
}

// loadProviderScopes returns the scope of each accepted provider token, by its digest.
func (s *secrets) buildProviderScopes() map[value]Scope {
	scopes := map[value]Scope{}
	for _, credential := range s.providers {
		for _, digest := range s.accepted[credential] {
			scopes[digest] = Scope{IsLimited: true, Provider: providerUnescaper.Replace(string(credential[len(providerPrefix):]))}
		}
	}
	return scopes
}

// Scope is the PoPs for which a request may act. The zero value is all of them.
type Scope struct {
	IsLimited bool
	Provider  string
}

// Check returns an error if pop is outside s.
func (s Scope) Check(pop *config.Pop) error {
	if s.IsLimited && pop.Provider != s.Provider {
		return fmt.Errorf("the token of provider %q is not valid for PoP %q", s.Provider, pop.Name)
	}
	return nil
}

// ScopedHandler serves a request that may act only within scope.
type ScopedHandler func(writer http.ResponseWriter, request *http.Request, scope Scope)

// RequireProviderToken is RequireToken for an endpoint that also takes a provider's token. A token of unlimited is
// valid for all PoPs.
func (s *Store) RequireProviderToken(next ScopedHandler, unlimited Credential) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		current := s.current.Load()
		digest := hashBearerToken(request)
		if scope, isProvider := current.providerScopes[digest]; isProvider || current.isAccepted(digest, unlimited) {
			next(writer, request, scope)
		} else {
			current.refuseRequest(writer, digest, providerPrefix+"NAME", unlimited)
		}
	})
}
