/** The board, served from a reader's own machine so that it rests on no single validator's word. */
package gavel.cli.board;
