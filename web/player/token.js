// Finds the playback token in a URL. Its path has /s/TOKEN/, where the providers' signatures may follow TOKEN after a dot.

const TOKEN_PATTERN = /^([^?]*?\/s\/([\w-]+))(?:\.[\w.~-]+)?\//;

/**
 * Returns the playback token in the path of url, without its signatures, or undefined.
 * @param {string} url
 */
export const findToken = (url) => TOKEN_PATTERN.exec(url)?.[2];

/**
 * Returns the playback token in the query of steeringUrl, without its signatures, or ''.
 * @param {string} steeringUrl
 */
export const findSteeringToken = (steeringUrl) => (new URL(steeringUrl).searchParams.get('token') ?? '').split('.')[0];

/**
 * Returns url with signatures after its playback token.
 * @param {string} url
 * @param {string} signatures
 */
export const replaceSignatures = (url, signatures) => url.replace(TOKEN_PATTERN, (_, start) => `${start}${signatures}/`);
