/** The data folder. */
package gavel.node.store;
