package config

import (
	"regexp"
	"slices"
	"strings"
)

// SigningScheme is the format in which a provider verifies URLs.
type SigningScheme string

// The signing schemes.
const (
	// SchemeSecureLink is the MD5 checksum of nginx's secure_link module.
	SchemeSecureLink SigningScheme = "secure-link"
	// SchemeAkamai is Akamai's Auth Token 2.0.
	SchemeAkamai SigningScheme = "akamai"
	// SchemeCloudFront is CloudFront's custom policy, signed with RSA.
	SchemeCloudFront SigningScheme = "cloudfront"
	// SchemeCAT is the Common Access Token of CTA-5007.
	SchemeCAT SigningScheme = "cat"
)

// ChannelPlaceholder in Signing.Directory stands for the name of the session's channel.
const ChannelPlaceholder = "@CHANNEL@"

// These limits keep a signed token under 3.5 kB. ffmpeg takes URLs of 4 KiB, and nginx a request line of 8 KiB, in which
// the token can occur twice.
const (
	maxSigningProviderCount = 6
	maxCloudFrontCount      = 2
	maxSignedDirectoryBytes = 100
	maxSigningLabelBytes    = 32
)

// Signing says how a provider's URLs are signed. The keys are in the secrets directory.
type Signing struct {
	Scheme SigningScheme `yaml:"scheme"`
	// Directory is the part of the media root for which a signature is valid.
	Directory string `yaml:"directory"`
}

// IsEnabled reports whether the provider's URLs are signed.
func (s Signing) IsEnabled() bool { return s != Signing{} }

// GetDirectory returns the directory of channel, with a slash at each end.
func (s Signing) GetDirectory(channel string) string {
	return strings.TrimSuffix(strings.ReplaceAll(s.Directory, ChannelPlaceholder, channel), "/") + "/"
}

var (
	nonLabelCharacter = regexp.MustCompile(`[^\w-]`)
	// signedDirectoryPattern has no character that a scheme takes for a delimiter or a wildcard, or that a URL escapes.
	signedDirectoryPattern = regexp.MustCompile(`^/([\w-][\w.-]*/)*$`)
)

// GetSigningLabel returns the name of p in a signed token and in the secrets directory.
func (p *Provider) GetSigningLabel() string {
	label := nonLabelCharacter.ReplaceAllString(p.Name, "_")
	return label[:min(len(label), maxSigningLabelBytes)]
}

func (v *validator) validateSigning() {
	nameByLabel := map[string]string{}
	cloudFrontCount := 0
	for index, provider := range v.Providers {
		if !provider.Signing.IsEnabled() {
			continue
		}
		f := v.root.at("providers", index, "signing")
		scheme, label := provider.Signing.Scheme, provider.GetSigningLabel()
		f.at("scheme").require(slices.Contains([]SigningScheme{SchemeSecureLink, SchemeAkamai, SchemeCloudFront, SchemeCAT}, scheme),
			"%q is not one of secure-link, akamai, cloudfront, cat", scheme)
		f.require(provider.Gate == "", "is for a provider without a gate; the gate verifies the playback token itself")
		f.require(nameByLabel[label] == "", "provider %q has the same label in a URL, %q", nameByLabel[label], label)
		nameByLabel[label] = provider.Name
		if scheme == SchemeCloudFront {
			cloudFrontCount++
		}
		f.require(len(nameByLabel) <= maxSigningProviderCount && cloudFrontCount <= maxCloudFrontCount,
			"at most %d providers may sign URLs, %d of them with cloudfront, because each URL has all signatures", maxSigningProviderCount, maxCloudFrontCount)
		v.validateSignedDirectory(f.at("directory"), provider.Signing)
	}
}

func (v *validator) validateSignedDirectory(f field, signing Signing) {
	if !f.require(signing.Directory != "", "is required: /%s/ if each channel has its own directory, or / for the whole media root", ChannelPlaceholder) {
		return
	}
	for _, channel := range v.ListChannels() {
		directory := signing.GetDirectory(channel.Name)
		if !f.require(signedDirectoryPattern.MatchString(directory) && len(directory) <= maxSignedDirectoryBytes,
			"is %q for channel %q, expected a path that starts with / and has at most %d letters, digits and . _ - /", directory, channel.Name, maxSignedDirectoryBytes) {
			return
		}
	}
}
