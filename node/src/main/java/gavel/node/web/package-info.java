/** The board, and how a page is served. The pages themselves are built from the folder web. */
package gavel.node.web;
