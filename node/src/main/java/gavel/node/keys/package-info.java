/** The key folder, and the ceremony that fills it. */
package gavel.node.keys;
