import eslint from '@eslint/js';
import globals from 'globals';

export default [
  eslint.configs.recommended,
  {languageOptions: {globals: globals.browser}, rules: {curly: 'error', eqeqeq: 'error', 'prefer-const': 'error'}},
  {files: ['test/generate-cmcd.js'], languageOptions: {globals: globals.node}},
];
