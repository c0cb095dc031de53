import eslint from '@eslint/js';
import compat from 'eslint-plugin-compat';
import globals from 'globals';

export default [
  {ignores: ['player.js']},
  eslint.configs.recommended,
  // The module runs on Chromium 68. This checks its browser APIs, player/tsconfig.json its library, and esbuild its syntax.
  {...compat.configs['flat/recommended'], files: ['player/*.js', 'failover.js'], settings: {browsers: ['chrome 68'], lintAllEsApis: true}},
  {languageOptions: {globals: globals.browser}, rules: {curly: 'error', eqeqeq: 'error', 'prefer-const': 'error'}},
  {files: ['test/generate-cmcd.js', 'test/environment.js'], languageOptions: {globals: globals.node}},
];
