// Reads the steering URL and the pathways from an HLS multivariant playlist or a DASH MPD.

/**
 * @typedef {object} SteeringSignals
 * @property {string} steeringUrl
 * @property {Map<string, string>[]} alternatives Each maps pathway names to their URLs for one resource.
 * @property {string[]} variantUrls The playlists of all variants. An MPD has none.
 * @property {boolean} isFromSelfRunGate The PoP that has served the manifest limits the session's arrival and bytes itself.
 */

/** The comment that a self-run gate adds to a manifest. */
const SELF_RUN_MARKER = /(^#|<!--) steer-gate:self-run\b/m;

/** The first pathway of steer manifest --token-from-query. Its URLs are those of the pathway that has served the playlist. */
const RELATIVE_PATHWAY = '.';

/** The reply to a player's own steering request. It leaves the player on its pathway, and ends its polling. */
export const LOCAL_STEERING_REPLY = {VERSION: 1, TTL: 86400};

/** @param {string} url */
export const isSteeringUrl = (url) => /\/v1\/steer(\?|$)/.test(url);

/**
 * Returns undefined unless text, the manifest at manifestUrl, names a steer edge.
 * @param {string} text
 * @param {string} manifestUrl
 * @returns {SteeringSignals | undefined}
 */
export function parseSteeringSignals(text, manifestUrl) {
  if (!text.includes('/v1/steer')) {
    return undefined;
  }
  const signals = text.includes('#EXTM3U') ? parsePlaylist(substituteVariables(text, manifestUrl)) : parseMpd(text);
  if (!isSteeringUrl(signals.steeringUrl)) {
    return undefined;
  }
  for (const urls of signals.alternatives) {
    urls.forEach((url, pathway) => urls.set(pathway, new URL(url, manifestUrl).href));
  }
  const variantUrls = signals.variantUrls.map((url) => new URL(url, manifestUrl).href);
  const steeringUrl = new URL(signals.steeringUrl, manifestUrl).href;
  return {steeringUrl, alternatives: signals.alternatives, variantUrls, isFromSelfRunGate: SELF_RUN_MARKER.test(text)};
}

/**
 * Returns the duration of a media playlist, and 0 for any other manifest.
 * @param {string} text
 */
export const sumSegmentSeconds = (text) => (text.match(/^#EXTINF:[\d.]+/gm) ?? []).reduce((sum, tag) => sum + Number(tag.split(':')[1]), 0);

/**
 * Returns the value of the attribute name of an HLS tag, or ''.
 * @param {string} tag
 * @param {string} name
 */
function readAttribute(tag, name) {
  const match = new RegExp(`[:,]\\s*${name}=(?:"([^"]*)"|([^,]*))`).exec(tag);
  return match?.[1] ?? match?.[2] ?? '';
}

/**
 * Replaces the references to the variables of EXT-X-DEFINE.
 * @param {string} playlist
 * @param {string} playlistUrl
 */
export function substituteVariables(playlist, playlistUrl) {
  const values = new Map();
  for (const tag of playlist.match(/^#EXT-X-DEFINE:.*/gm) ?? []) {
    const parameter = readAttribute(tag, 'QUERYPARAM');
    if (parameter) {
      values.set(parameter, new URL(playlistUrl).searchParams.get(parameter));
    } else {
      values.set(readAttribute(tag, 'NAME'), readAttribute(tag, 'VALUE'));
    }
  }
  return playlist.replace(/\{\$([\w-]+)\}/g, (reference, name) => values.get(name) ?? reference);
}

/**
 * Represents each pathway by its lowest variant.
 * @param {string} playlist
 */
function parsePlaylist(playlist) {
  const urls = new Map();
  const lowestBandwidths = new Map();
  const variantUrls = [];
  let steeringUrl = '';
  let variantTag = '';
  for (const line of playlist.split('\n').map((text) => text.trim())) {
    if (line.startsWith('#EXT-X-CONTENT-STEERING:')) {
      steeringUrl = readAttribute(line, 'SERVER-URI');
    } else if (line.startsWith('#EXT-X-STREAM-INF:')) {
      variantTag = line;
    } else if (line && !line.startsWith('#')) {
      variantUrls.push(line);
      const pathway = readAttribute(variantTag, 'PATHWAY-ID');
      const bandwidth = Number(readAttribute(variantTag, 'BANDWIDTH'));
      if (pathway && pathway !== RELATIVE_PATHWAY && bandwidth < (lowestBandwidths.get(pathway) ?? Infinity)) {
        lowestBandwidths.set(pathway, bandwidth);
        urls.set(pathway, line);
      }
    }
  }
  return {steeringUrl, alternatives: [urls], variantUrls};
}

/** @param {string} text */
function parseMpd(text) {
  const mpd = new DOMParser().parseFromString(text, 'application/xml');
  const alternatives = ['BaseURL', 'Location'].map((name) => {
    const urls = new Map();
    for (const element of mpd.querySelectorAll(`${name}[serviceLocation]`)) {
      urls.set(element.getAttribute('serviceLocation'), element.textContent.trim());
    }
    return urls;
  });
  return {steeringUrl: mpd.querySelector('ContentSteering')?.textContent.trim() ?? '', alternatives, variantUrls: []};
}
