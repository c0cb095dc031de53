// The browser module connects hls.js, dash.js or Shaka Player to a steer edge. `npm run build` bundles this directory
// into ../player.js, which an edge serves.
//
// An adapter wraps its player's loader, and hands each request to its Session. The session sends the request to the
// directed pathway, and sends it again after an error or a move. The player sees one slow request and no error, so it
// bans no pathway. To change the rendition of a request, the session lowers the player's bitrate limit and aborts the
// request, and the player makes a new one.

export {steerDashJs} from './dashjs.js';
export {steerHlsJs} from './hlsjs.js';
export {steerShaka} from './shaka.js';
